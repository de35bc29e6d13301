package fleet

import (
	"context"

	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport"
)

// ListSecondReleaseVoters polls the voters, and returns those that ran the second release when this node last
// had a session with them.
func (f *Fleet) ListSecondReleaseVoters(ctx context.Context) (names []string, err error) {
	status, err := f.GetStatus(ctx, apitypes.StatusQuery{SiteSelector: apitypes.SiteSelector{Role: "voter"}})
	for i := range status.Sites {
		name := status.Sites[i].Name
		if version, found := f.config.Endpoint.GetPeerVersion(name); found && version < transport.ThirdReleaseVersion {
			names = append(names, name)
		}
	}
	return names, err
}
