package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// formatCheckFileName holds a formatCheck.
	formatCheckFileName = "format-3-checked"
	// maxFormatCheckLag is several times the interval at which a running voter renews its formatCheck.
	maxFormatCheckLag = 5 * settingsInterval
	// formatCheckTimeout lets sites behind NAT reach the voter again, and lets its store learn of
	// a maintenance that began while it was down.
	formatCheckTimeout  = 8 * time.Second
	formatCheckInterval = 250 * time.Millisecond
	maxNamedSiteCount   = 10
)

// ErrSitesNotUpgraded is the result of Run for a voter that was upgraded before the sites.
var ErrSitesNotUpgraded = errors.New("the sites must be upgraded before the voters")

// formatCheck records that checkSiteFormats has passed, so that a site that is down does not keep the voter from
// restarting later in the upgrade.
//
// It must not outlast a return to the previous release, after which the sites are old again. That release knows nothing
// of the file, but it does apply blocks. So the record has the time of the last block that this release has applied.
type formatCheck struct {
	BlockTime int64 `json:"block_time"`
	// IsForced is set by Config.ForceUpgrade. It also excuses the sites that answer as old.
	IsForced bool `json:"forced"`
}

// loadFormatCheck returns false unless path has a record that is valid for a store whose last block has headTime.
func loadFormatCheck(path string, headTime int64) (check formatCheck, isValid bool) {
	if fsutil.ReadJSON(path, &check) != nil || time.Duration(headTime-check.BlockTime).Abs() > maxFormatCheckLag {
		return formatCheck{}, false
	}
	return check, true
}

// checkSiteFormats must pass before an upgraded voter takes part in Raft. Any such voter can
// switch the log to format 3, as soon as no old voter responds, and every old site would then go stale.
func (n *Node) checkSiteFormats(ctx context.Context) error {
	if n.store.HeadStamp().IsAfterSwitch() || n.store.Head() == block.Origin {
		return nil
	}
	check, hasPassedBefore := loadFormatCheck(n.getFormatCheckPath(), n.voter.startHeadTime)
	if check.IsForced = check.IsForced || n.config.ForceUpgrade; !check.IsForced {
		if isChecked, err := n.waitForUpgradedSites(ctx, hasPassedBefore); !isChecked {
			return err
		}
	}
	n.voter.passedFormatCheck.Store(&check)
	if err := n.renewFormatCheck(ctx); err != nil {
		n.config.Logger.Warn("the next start will check the sites' log formats again", "error", err)
	}
	return nil
}

func (n *Node) getFormatCheckPath() string {
	return filepath.Join(n.config.DataDirectory, formatCheckFileName)
}

// renewFormatCheck saves the formatCheck of a voter that has passed checkSiteFormats, until the switch.
func (n *Node) renewFormatCheck(context.Context) error {
	passed, stamp := n.voter.passedFormatCheck.Load(), n.store.HeadStamp()
	if passed == nil || stamp.IsAfterSwitch() {
		return nil
	}
	renewed := formatCheck{BlockTime: stamp.Time, IsForced: passed.IsForced}
	return fsutil.WriteJSON(n.getFormatCheckPath(), renewed, 0o600)
}

// checkSiteFormatsAfterCatchUp is a part for a voter that starts empty, and so knows no site yet. Without
// it, replacing each old voter with an upgraded machine would switch the log unchecked.
func (n *Node) checkSiteFormatsAfterCatchUp(ctx context.Context) error {
	for !n.hasCaughtUp.Load() {
		if !syncutil.Sleep(ctx, formatCheckInterval) {
			return nil
		}
	}
	return n.checkSiteFormats(ctx)
}

// waitForUpgradedSites returns false without an error if ctx ends, or if it cannot check.
func (n *Node) waitForUpgradedSites(ctx context.Context, excusesSilence bool) (isChecked bool, err error) {
	for deadline := time.Now().Add(formatCheckTimeout); ; {
		status, err := n.fleet.GetStatus(ctx, apitypes.StatusQuery{})
		if err != nil {
			// A damaged store is repaired from the peers, and must not keep the voter from starting.
			n.config.Logger.Warn("cannot check the sites' log formats", "error", err)
			return false, nil
		}
		sites := listSitesToUpgrade(status.Sites, excusesSilence)
		switch {
		case len(sites) == 0 || n.store.HeadStamp().IsAfterSwitch():
			return ctx.Err() == nil, nil
		case time.Now().After(deadline) && ctx.Err() == nil:
			return false, newSitesNotUpgradedError(sites)
		case !syncutil.Sleep(ctx, formatCheckInterval):
			return false, nil
		}
	}
}

// listSitesToUpgrade describes the replicas outside maintenance that may not read format 3. A silent one counts
// only while an old voter answers. Otherwise this is an upgrade with a stop, in which the sites may start after
// the voters, and no leader exists that could put one into maintenance.
func listSitesToUpgrade(nodes []apitypes.SiteStatus, excusesSilence bool) []string {
	var old, silent []string
	isRollingUpgrade := false
	for i := range nodes {
		site := &nodes[i]
		isOld := site.IsOlderThan(block.FormatVersion)
		switch {
		case site.HasAnswered() && site.Report.IsLeader && !isOld:
			return nil // Only the switch lets an upgraded voter lead, so this one has merely missed it.
		case site.Role == string(peer.Voter):
			isRollingUpgrade = isRollingUpgrade || isOld
		case site.Maintenance || site.Role == string(peer.Follower):
		case isOld:
			old = append(old, site.Name+" reads only log format 2")
		case !site.HasAnswered():
			silent = append(silent, site.Name+" does not answer")
		}
	}
	if isRollingUpgrade && !excusesSilence {
		return append(old, silent...)
	}
	return old
}

func newSitesNotUpgradedError(sites []string) error {
	description := strings.Join(sites[:min(len(sites), maxNamedSiteCount)], ", ")
	if len(sites) > maxNamedSiteCount {
		description += fmt.Sprintf(", and %d more", len(sites)-maxNamedSiteCount)
	}
	return fmt.Errorf("%w: %s. Upgrade each, or run `epilog site maintenance NAME on`; meanwhile this voter can "+
		"run the previous release. With --force-upgrade it starts anyway, and those sites stop receiving changes "+
		"once no old voter is left", ErrSitesNotUpgraded, description)
}
