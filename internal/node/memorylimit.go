package node

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/store/mapped"
)

// memoryLimitInterval bounds how long a node ignores the new limit of its control group, as after a resize of its pod.
const memoryLimitInterval = 2 * time.Second

func (s *localState) followMemoryLimit(context.Context) error {
	limit, size := s.service.Budget.Limit, mapped.ReadMemoryLimit()
	if size <= 0 {
		return nil
	}
	if size != limit.Size() {
		s.config.Logger.Info("the memory limit has changed", "limit_mib", size>>20, "previous_mib", limit.Size()>>20)
		limit.SetSize(size)
	}
	s.store.SetMemoryLimit(size) // Each call also reaches a snapshot that was being installed during the last.
	return nil
}
