package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/restore"
	"github.com/hulvane/epilog/internal/cli/terminal"
	"github.com/hulvane/epilog/internal/model/system"
)

const laterStateAdvice = "nothing shows what was revoked after the backup " +
	"(pass --endpoints of a surviving site, --later-state with a data directory or a newer backup, or --trust-backup)"

// readLaterStates returns the states in --later-state, and the newest one of each history at --endpoints.
func (c *restorePlanCommand) readLaterStates(ctx context.Context, streams *console) ([]*restore.AccessState, error) {
	if c.TrustBackup {
		return nil, nil
	}
	var states []*restore.AccessState
	for _, path := range c.LaterState {
		state, err := readAccessState(ctx, streams, path)
		if err != nil {
			return nil, fmt.Errorf("--later-state: %w", err)
		}
		states = append(states, state)
	}
	nodes, err := c.listRunningNodes(ctx, streams)
	isRead := map[uint64]bool{}
	for _, running := range nodes {
		if isRead[running.history] {
			continue
		}
		if state, err := running.fetchAccessState(ctx, streams); err == nil {
			states, isRead[state.History] = append(states, state), true
		} else {
			streams.printNotice("Cannot read the state at %s: %v", running.endpoint, err)
		}
	}
	return states, cmp.Or(err, ctx.Err())
}

func readAccessState(ctx context.Context, streams *console, path string) (*restore.AccessState, error) {
	if status, err := os.Stat(path); err == nil && status.IsDir() {
		return restore.ReadDirectoryAccess(path)
	}
	return readBackup(ctx, streams, path, func(input io.Reader) (*restore.AccessState, error) {
		state, _, err := restore.ReadBackupAccess(input, path)
		return state, err
	})
}

// runningNode is an endpoint that has reported its status.
type runningNode struct {
	endpoint   string
	connection *client.Client
	history    uint64
	index      uint64
}

// listRunningNodes returns the endpoints that answer, the highest applied index first.
func (c *restorePlanCommand) listRunningNodes(ctx context.Context, streams *console) ([]runningNode, error) {
	config := client.Config{Endpoints: c.Endpoints, Token: c.Token}
	if err := c.addDevDefaults(streams, &config); err != nil {
		return nil, newExitError(exitUsage, "%w", err)
	}
	nodes := make([]runningNode, len(config.Endpoints))
	for i, endpoint := range config.Endpoints {
		flags := c.clientFlags
		flags.Endpoints, flags.Node, flags.Token, flags.RetryTimeout = []string{endpoint}, "", config.Token, 0
		connection, err := flags.connect(ctx, streams)
		if err != nil {
			return nil, err
		}
		nodes[i] = runningNode{endpoint: endpoint, connection: connection}
	}
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for i := range nodes {
		group.Go(func() {
			status, err := nodes[i].connection.GetStatus(ctx)
			nodes[i].history, nodes[i].index, failures[i] = status.History, status.AppliedIndex, err
		})
	}
	group.Wait()
	var running []runningNode
	for i, err := range failures {
		if err == nil {
			running = append(running, nodes[i])
		} else {
			streams.printNotice("Skipping %s: %v", nodes[i].endpoint, err)
		}
	}
	slices.SortStableFunc(running, func(a, b runningNode) int { return cmp.Compare(b.index, a.index) })
	return running, nil
}

// fetchAccessState streams a backup.
func (n runningNode) fetchAccessState(ctx context.Context, streams *console) (*restore.AccessState, error) {
	progress := terminal.StartByteProgress(streams.stderr, "reading the state at "+n.endpoint, 0)
	defer progress.Stop()
	reader, writer := io.Pipe()
	downloaded := make(chan error, 1)
	go func() {
		isStarted := false
		_, err := n.connection.Backup(ctx, func() (io.Writer, error) {
			if isStarted {
				return nil, errors.New("the download was interrupted")
			}
			isStarted = true
			return io.MultiWriter(writer, progress), nil
		})
		writer.CloseWithError(err)
		downloaded <- err
	}()
	state, _, err := restore.ReadBackupAccess(reader, n.endpoint)
	reader.CloseWithError(err)
	return state, cmp.Or(<-downloaded, err)
}

// confirmAccess explains planErr, which is nil or restore.ErrNoAdministrator, and
// asks before a plan revokes everything.
func (c *restorePlanCommand) confirmAccess(
	ctx context.Context, streams *console, plan *restore.Plan, planErr error,
) error {
	for _, reason := range plan.IgnoredStates {
		streams.printNotice("Ignoring a state: %s", reason)
	}
	switch {
	case planErr != nil && plan.RevokesAll():
		return newExitError(exitRefused, "%s. If only the backup survives, pass --admin-token-file with a new secret: "+
			"the plan then revokes every other token and every certificate", laterStateAdvice)
	case planErr != nil:
		return fmt.Errorf("%w; pass --admin-token-file with a secret that was not revoked", planErr)
	case plan.RevokesAll():
		return c.confirm(ctx, streams,
			"revoke every certificate and unnamed token, and empty the roster, because "+laterStateAdvice)
	}
	return nil
}

func describeRevocations(plan *restore.Plan) string {
	var retiredNames []string
	for _, site := range plan.RetiredSites {
		retiredNames = append(retiredNames, site.Name)
	}
	tokens := "  Revoked tokens: " + cmp.Or(strings.Join(plan.RevokedTokens, ", "), "none") + "\n"
	if len(plan.RotatedTokens) > 0 {
		tokens += "  Newer secrets:  " + strings.Join(plan.RotatedTokens, ", ") + "\n"
	}
	var names []string
	for _, voter := range plan.DroppedVoters {
		if !(system.VoterSet{Voters: plan.Voters}).Contains(voter.Name) {
			names = append(names, voter.Name)
		}
	}
	if len(names) > 0 {
		tokens += "  Revoked voters: " + strings.Join(names, ", ") + "\n"
	}
	switch later := plan.LaterState; {
	case plan.TrustsBackup:
		return tokens + "Sites and certificates that were revoked after the backup become valid again."
	case plan.RevokesAll():
		return tokens +
			`Every certificate is revoked: run "epilog cert renew --all" and distribute the bundles first. ` +
			`The roster is empty: run "epilog site add" afterwards.`
	default:
		for _, lost := range plan.LostStates {
			tokens += fmt.Sprintf("  Also read:      %s, at the lost index %d\n", lost.Source, lost.Index)
		}
		return fmt.Sprintf("%s  Retired sites:  %s\nRevocations are those that %s knew at index %d, as of %s.", tokens,
			cmp.Or(strings.Join(retiredNames, ", "), "none"), later.Source, later.Index, formatTime(later.Time))
	}
}
