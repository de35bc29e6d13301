// Package cli_test runs the epilog commands against clusters of real processes.
package cli_test

import (
	"os"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func requireEqual[T comparable](t *testing.T, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %#v, expected %#v", subject, actual, expected)
	}
}
