package archive

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	registry                                *prometheus.Registry
	index, logTime, checkpointTime, gapTime prometheus.Gauge
	checkpointDueTime, beginTime            prometheus.Gauge
	failing                                 *prometheus.GaugeVec
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	newGauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "epilog_archive_" + name, Help: help})
	}
	return &metrics{
		registry:       registry,
		index:          newGauge("index", "Index at which the archived log ends."),
		logTime:        newGauge("log_timestamp_seconds", "The cluster's time at the end of the archived log, or 0."),
		checkpointTime: newGauge("checkpoint_timestamp_seconds", "The cluster's time at the newest checkpoint, or 0."),
		gapTime:        newGauge("gap_timestamp_seconds", "The cluster's time at a gap's last end or discovery, or 0."),
		beginTime: newGauge("begin_timestamp_seconds",
			"The cluster's time at the oldest checkpoint while that is within the retention, or 0."),
		checkpointDueTime: newGauge("checkpoint_due_timestamp_seconds",
			"The time since which a checkpoint has been due, or 0."),
		failing: promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{
			Name: "epilog_archive_task_failing", Help: "1 if the last attempt of the task has failed.",
		}, []string{"task"}),
	}
}

func setTime(gauge prometheus.Gauge, nanoseconds int64) {
	gauge.Set(time.Duration(nanoseconds).Seconds())
}

// GetMetrics returns the archiver's metrics.
func (r *Archiver) GetMetrics() prometheus.Gatherer { return r.metrics.registry }
