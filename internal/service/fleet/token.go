package fleet

import (
	"cmp"
	"context"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
)

// CheckToken returns the first verdict of a current voter on secret, or NotReady if
// none answers. Only the hash of secret leaves the node.
func (f *Fleet) CheckToken(ctx context.Context, secret string) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	voters := f.config.ListVoters()
	verdicts := make(chan error, len(voters))
	for _, voter := range voters {
		go func() {
			_, err := f.callVoter(ctx, voter, request{method: methodCheckToken, secretHash: system.HashSecret(secret)})
			verdicts <- err
		}()
	}
	for range voters {
		if err := <-verdicts; err == nil || isRefusal(err) {
			return err
		}
	}
	return errcode.New(errcode.NotReady, "the node is catching up, and reaches no current voter to check the token")
}

func isRefusal(err error) bool {
	return errcode.Of(err) == errcode.Unauthenticated || errcode.Of(err) == errcode.Forbidden
}

func (f *Fleet) checkLocalToken(secretHash string) error {
	if status := f.config.Status(); !status.Ready || !isConfirmedWithin(&status, freshnessLimit) {
		return errcode.New(errcode.NotReady, "%s is not current", f.config.Name)
	}
	view := f.config.Store.Acquire()
	defer view.Release()
	token, found, err := system.Tokens.Get(view, secretHash)
	if err = cmp.Or(view.Err(), err); err == nil && !found {
		return errcode.New(errcode.Unauthenticated, "the token is unknown or was revoked")
	}
	return cmp.Or(err, token.CheckClient(), token.CheckExpiry(time.Now()),
		token.CheckExpiry(view.GetTime().GetWallTime()))
}
