package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// Most commits end within commitPollDelay, and then cost the voters no poll.
const commitPollDelay, commitPollInterval = time.Second, 500 * time.Millisecond

// showCommitProgress shows description, and then how far the leader has sent its large transactions, until stop is
// called. Without a terminal, it prints only a notice for each site that the leader waits for.
func showCommitProgress(
	ctx context.Context, streams *console, connection *client.Client, description string,
) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	progress := terminal.StartSpinner(streams.stderr, description)
	var poller sync.WaitGroup
	poller.Go(func() {
		isReported, isTerminal := map[string]bool{}, terminal.IsTerminal(streams.stderr)
		for delay := commitPollDelay; syncutil.Sleep(ctx, delay); delay = commitPollInterval {
			// The commit does not depend on a poll, which a token for one site may not even be allowed.
			fleet, _ := connection.GetFleetStatus(ctx, client.WithSites(client.SiteSelector{Role: "voter"}))
			admission := findAdmission(&fleet)
			if admission == nil || admission.StagingBytes == 0 {
				continue
			}
			text := description + ": " + describeStaging(admission)
			progress.SetDescription(text)
			if site := admission.SlowestSite; admission.IsLimiting && !isReported[site] && !isTerminal {
				isReported[site] = true
				streams.printNotice("%s", text)
			}
		}
	})
	return func() {
		cancel()
		poller.Wait()
		progress.Stop()
	}
}

// findAdmission returns nil unless fleet has a current report of a leader with sites.
func findAdmission(fleet *client.FleetStatus) *apitypes.Admission {
	for _, site := range fleet.Sites {
		if site.HasAnswered() && site.Report.Admission != nil {
			return site.Report.Admission
		}
	}
	return nil
}

func describeStaging(admission *apitypes.Admission) string {
	text := fmt.Sprintf("%s of %s sent to the sites", formatBytes(admission.StagedBytes),
		formatBytes(admission.StagingBytes))
	if admission.IsLimiting {
		text += ", waiting for " + admission.SlowestSite
	}
	return text
}
