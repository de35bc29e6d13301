package fleet

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// node-1 last polled node-2 long before the outage, and does not notice it until later.
func TestOutageIsDatedFromTheLastContactWithAVoter(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 1)
	asked, stopped, pause := f.nodes[1], f.nodes[2], 1500*time.Millisecond
	query := apitypes.StatusQuery{SiteSelector: apitypes.SiteSelector{Sites: []string{"node-2"}}}
	if _, err := asked.GetStatus(t.Context(), query); err != nil {
		t.Fatal(err)
	}
	time.Sleep(pause)
	beforeContact := time.Now()
	stopped.contactRelays(t.Context(), stopped.listVoterTargets(nil))
	stopped.config.Endpoint.SetIsolated(true)
	time.Sleep(pause)
	status, err := asked.GetStatus(t.Context(), query)
	if err != nil {
		t.Fatal(err)
	}
	site := status.Sites[0]
	minimum := (pause + pollTimeout).Milliseconds()
	maximum := (time.Since(beforeContact) + contactsTimeout).Milliseconds()
	if site.FailingForMs < minimum || site.FailingForMs > maximum || !site.IsOutageDated {
		t.Errorf("site %s, expected an outage of %d to %d ms", apitypes.Marshal(site), minimum, maximum)
	}
}
