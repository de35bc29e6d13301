package requestid

import (
	"testing"
	"time"
)

func TestExtendedDeadlineEndsBeforeTheRequestID(t *testing.T) {
	for age := time.Duration(0); age <= PromisedLifetime; age += 30 * time.Second {
		for _, duration := range []time.Duration{-time.Second, 0, time.Minute, time.Hour} {
			issued := NewDeadline(1, int64(age)) // An earlier attempt has committed at 0.
			extended := issued.Extend(duration, age)
			if extended.Elapsed < issued.Elapsed || time.Duration(extended.Elapsed) > PromisedLifetime+AttemptLifetime {
				t.Errorf("at age %v, %v more ends at %v", age, duration, time.Duration(extended.Elapsed))
			}
		}
	}
	if extended := (Deadline{}).Extend(time.Minute, 0); extended != (Deadline{}) {
		t.Errorf("the zero deadline became %v", extended)
	}
}
