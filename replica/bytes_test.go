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

func TestHeldBytesReportLaterDamage(t *testing.T) {
	r, node := startReplica(t)
	value, _, err := requireView(t, r).Get("route/a.com/api")
	if err != nil {
		t.Fatal(err)
	}
	node.CorruptText("green")
	var output bytes.Buffer
	if _, err := value.WriteTo(&output); err == nil || output.Len() > 0 || node.Store.CheckIntegrity() == nil {
		t.Errorf("WriteTo wrote %q with error %v and damage %v, expected no bytes and both errors", output.String(),
			err, node.Store.CheckIntegrity())
	}
}
