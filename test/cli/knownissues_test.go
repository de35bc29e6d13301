package cli_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestFirstNestedApplyAsksAfterTheOuterVersionsAreDropped(t *testing.T) {
	t.Parallel()
	const keptVersionCount = 20
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: 0\nn/a: 1\n")
	cluster.RequireSuccess("put", "f/n/manual", "1")
	cluster.RequireSuccess("history", "mark", "--prefix", "f/n/")
	for i := range keptVersionCount + 1 {
		applyText(cluster, "f/", fmt.Sprintf("a: %d\n", i+1))
	}
	testutil.ExpectFailure(t, "A prefix that was only marked forgets its older added keys", func() error {
		applyText(cluster, "f/n/", "a: 1\n")
		if !strings.Contains(cluster.RequireSuccess("list", "f/n/", "--keys-only"), "manual") {
			return errors.New("f/n/manual was deleted")
		}
		return nil
	})
}
