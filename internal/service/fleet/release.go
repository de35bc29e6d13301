package fleet

import (
	"cmp"
	"context"

	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport"
)

// ListSecondReleaseVoters polls the voters, and returns those that are not known to run a release after the
// second. The running ones have answered, or lead.
func (f *Fleet) ListSecondReleaseVoters(ctx context.Context) (running, unreachable []string, err error) {
	status, statusErr := f.GetStatus(ctx, apitypes.StatusQuery{SiteSelector: apitypes.SiteSelector{Role: "voter"}})
	current, err := f.loadRoster()
	if err = cmp.Or(statusErr, err); err != nil {
		return nil, nil, err
	}
	for i := range status.Sites {
		switch voter := &status.Sites[i]; {
		case f.getProtocolVersion(current, voter.Name) >= transport.ThirdReleaseVersion:
		case voter.HasAnswered() || voter.Name == status.Leader:
			running = append(running, voter.Name)
		default:
			unreachable = append(unreachable, voter.Name)
		}
	}
	return running, unreachable, nil
}

// getProtocolVersion returns the lower of the versions in the log and in this node's last session with the
// voter called name, since either may predate a downgrade. It returns 0 if neither is known.
func (f *Fleet) getProtocolVersion(current *roster, name string) byte {
	recorded := current.protocolVersions[name]
	if announced, found := f.config.Endpoint.GetPeerVersion(name); found {
		return min(announced, cmp.Or(recorded, announced))
	}
	return recorded
}
