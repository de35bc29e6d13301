package replica

import (
	"bytes"
	"testing"
)

func TestDiskErrorWhileReadingBytesIsRecoverable(t *testing.T) {
	r, node := startReplica(t)
	value, _, err := requireView(t, r).Get("route/a.com/")
	if actual := string(value.AppendTo([]byte("is "))); err != nil || actual != "is blue" {
		t.Fatalf("AppendTo = %q, %v, expected %q", actual, err, "is blue")
	}
	node.TruncateFiles()
	if _, err := value.WriteTo(&bytes.Buffer{}); err == nil || node.Store.CheckIntegrity() == nil {
		t.Errorf("WriteTo error = %v and damage = %v, expected both", err, node.Store.CheckIntegrity())
	}
	defer func() {
		if _, isError := recover().(error); !isError {
			t.Error("String did not panic with an error")
		}
	}()
	t.Log(value.String())
}
