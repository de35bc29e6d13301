package fleet

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestOnlyACurrentVoterChecksAnotherNodesToken(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 2)
	voter, site := f.nodes[0], f.nodes[1]
	site.config.ListVoters = func() []system.Site {
		return []system.Site{{Name: voter.config.Name, Address: voter.config.Endpoint.LocalAddress().String()}}
	}
	f.applyBlock(f.chain.SealOps(
		system.Tokens.Put(system.HashSecret("valid"), system.Token{}),
		system.Tokens.Put(system.HashSecret("expired"), system.Token{ExpiresAt: time.Unix(1, 0)}),
	), voter)
	expectCode := func(secret string, expected errcode.Code) {
		if err := site.CheckToken(t.Context(), secret); errcode.Of(err) != expected {
			t.Errorf("token %q: error %v, expected code %q", secret, err, expected)
		}
	}
	expectCode("valid", "")
	expectCode("expired", errcode.Unauthenticated)
	expectCode("unknown", errcode.Unauthenticated)
	voter.isDiskFull.Store(true)
	expectCode("valid", errcode.NotReady)
}
