package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestGuaranteedRateIsSetShownAndAudited(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	cluster.RequireExit(0, "3,300 changes and 2.5 MB a second\nEach replica needs: 10 Mbit/s", "limits", "show")
	cluster.RequireExit(2, "expected a positive", "limits", "set")
	cluster.RequireExit(2, "expected a positive", "limits", "set", "--changes-per-second=0", "--bytes-per-second=3MB")
	cluster.RequireExit(2, "such as 25MB", "limits", "set", "--bytes-per-second", "fast")
	cluster.RequireExit(2, "bytes_per_second is 25, expected 250000 to", "limits", "set", "--bytes-per-second", "25")

	cluster.RequireExit(0, "or 400 Mbit/s for values that do not", "limits", "set", "--bytes-per-second", "25MB")
	cluster.RequireSuccess("limits", "set", "--changes-per-second", "30000", "-m", "wider links")
	cluster.RequireExit(0, "30,000 changes and 25 MB a second", "limits")
	cluster.RequireExit(0, `"sites_below_rate"`, "limits", "show", "--json")
	cluster.RequireExit(0, "Guaranteed rate: 30,000 changes", "status")
	cluster.RequireExit(0, "changes_per_second=3300->30000", "audit")
	cluster.RequireSuccess("verify")
}
