package syncutil

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrPanic reports work that has reached a bug.
var ErrPanic = errors.New("panic")

// CatchPanic returns the error of work, or one that wraps ErrPanic after it has logged the stack. It is for work whose
// failure leaves shared state intact, such as a read: its trigger would otherwise end one node after another.
func CatchPanic(work func() error) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("%w: %.200s", ErrPanic, fmt.Sprint(recovered))
			slog.Error("recovered from a bug", "error", err, "stack", string(debug.Stack()))
		}
	}()
	return work()
}
