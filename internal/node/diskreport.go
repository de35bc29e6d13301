package node

import (
	"cmp"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// diskReportTimeout is well below the time after which a poll of the fleet calls a node unreachable.
const diskReportTimeout = 500 * time.Millisecond

// diskReport is the part of a node's status and metrics that can wait for the disk, or for a lock that its writer
// holds. A node whose disk stalls keeps serving old data, so it must report its staleness then more than ever.
type diskReport struct {
	stored  store.Stats
	applied applier.Stats
	summary apitypes.Disk
	alarms  []string
}

// getDiskReport returns the last report while the disk stalls.
func (s *localState) getDiskReport() diskReport {
	report, _ := s.lastDiskReport.Get(diskReportTimeout, s.readDiskReport)
	return report
}

func (s *localState) readDiskReport() diskReport {
	report := diskReport{stored: s.store.Stats(), applied: s.applier.Stats(), alarms: s.listLostWritesAlarms()}
	report.summary.UsedBytes = report.stored.DiskBytes + report.applied.SpoolBytes
	if freeSize, _ := fsutil.MeasureFreeSpace(s.config.DataDirectory); freeSize != fsutil.UnknownFreeSpace {
		report.summary.FreeBytes = freeSize // It is also 0 after an error.
	}
	if err := cmp.Or(s.store.CheckIntegrity(), report.applied.Failure, s.store.CheckCheckpoints(),
		s.store.CheckSnapshotSpace()); err != nil {
		report.summary.Error = err.Error()
	}
	if s.divergence.hasDiverged(s.store) {
		report.alarms = append(report.alarms, "the local log differs from the signed log of the peers")
	} else if s.isContradictionOverdue() {
		report.alarms = append(report.alarms, service.ErrContradicted.Error())
	}
	for _, err := range []error{s.store.CheckStopped(), s.store.CheckCheckpoints()} {
		if err != nil {
			report.alarms = append(report.alarms, err.Error())
		}
	}
	return report
}
