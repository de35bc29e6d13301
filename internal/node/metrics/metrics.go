// Package metrics exposes a node's counters to Prometheus. It is the only package
// that imports the Prometheus client: the others have a Stats method, which this
// one calls at each scrape.
//
// No metric or label holds a key, a value or a token's name.
package metrics

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/node"
)

const (
	namePrefix = "epilog_"
	// maxConcurrentScrapes bounds the work that clients without a token can cause.
	maxConcurrentScrapes = 4
)

// latencyBuckets are in seconds. They span a local read to a large transaction,
// and are few because each one is a time series at every site.
var latencyBuckets = []float64{0.00005, 0.00025, 0.001, 0.005, 0.025, 0.1, 0.25, 1, 3, 15}

// Registry holds the metrics of one node. As an http.Handler it serves them.
type Registry struct {
	http.Handler
	registry  *prometheus.Registry
	latencies *prometheus.HistogramVec
}

// NewRegistry returns the metrics of localNode, the Go runtime and the process.
func NewRegistry(localNode *node.Node) *Registry {
	return newProcessRegistry(func(output sampleWriter) { writeNode(output, localNode) })
}

// NewFollowerRegistry is NewRegistry for a follower.
func NewFollowerRegistry(localNode *node.Follower) *Registry {
	return newProcessRegistry(func(output sampleWriter) { writeFollower(output, localNode) })
}

func newProcessRegistry(writeSamples func(sampleWriter)) *Registry {
	r := newEmptyRegistry()
	r.registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	r.addCollector(writeSamples)
	return r
}

func newEmptyRegistry() *Registry {
	r := &Registry{registry: prometheus.NewRegistry(), latencies: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: namePrefix + "http_request_duration_seconds", Buckets: latencyBuckets,
		Help: "Time from a request's header to the end of its response.",
	}, []string{"endpoint"})}
	r.registry.MustRegister(r.latencies)
	r.Handler = promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
	return r
}

// NewLatencyRecorder returns the function that records a request to an HTTP
// endpoint. That function neither locks nor allocates after its first call, and
// an endpoint that is never used has no time series.
func (r *Registry) NewLatencyRecorder(endpoint string) func(time.Duration) {
	getObserver := sync.OnceValue(func() prometheus.Observer { return r.latencies.WithLabelValues(endpoint) })
	return func(elapsed time.Duration) { getObserver().Observe(elapsed.Seconds()) }
}

// AddHandovers exposes the result of getStats, which must be safe for concurrent use.
func (r *Registry) AddHandovers(getStats func() handover.Stats) {
	r.addCollector(func(w sampleWriter) {
		const help = "Reloads of this process by SIGHUP. After a failed one the previous program serves on."
		stats := getStats()
		w.addCounter("handovers_total", help, stats.SuccessCount, "result", "succeeded")
		w.addCounter("handovers_total", help, stats.FailureCount, "result", "failed")
		w.addGauge("handover_pause_seconds", "How long clients waited in the last reload that has paused them.",
			stats.LastPause.Seconds())
	})
}

func (r *Registry) addCollector(write func(sampleWriter)) { r.registry.MustRegister(collector(write)) }

// collector declares no metrics in advance, because their set varies.
type collector func(sampleWriter)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) { c(output) }

// sampleWriter receives the samples of one scrape.
type sampleWriter chan<- prometheus.Metric

// addSample writes one sample. labels alternates names and values.
func (w sampleWriter) addSample(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	constantLabels := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		constantLabels[labels[i]] = labels[i+1]
	}
	description := prometheus.NewDesc(namePrefix+name, help, nil, constantLabels)
	sample, err := prometheus.NewConstMetric(description, valueType, value)
	if err != nil {
		sample = prometheus.NewInvalidMetric(description, err)
	}
	w <- sample
}

func (w sampleWriter) addCounter(name, help string, value uint64, labels ...string) {
	w.addSample(prometheus.CounterValue, name, help, float64(value), labels)
}

func (w sampleWriter) addGauge(name, help string, value float64, labels ...string) {
	w.addSample(prometheus.GaugeValue, name, help, value, labels)
}

func (w sampleWriter) addFlag(name, help string, isSet bool) {
	var value float64
	if isSet {
		value = 1
	}
	w.addGauge(name, help, value)
}
