package service_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestTokenLifetimesCountFromTheLogTime(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		node := servicetest.Start(t, servicetest.Options{LogTimeOffset: offset})
		node.CreateToken(apitypes.Token{Name: "created", Admin: true, ExpiresIn: "1h"})
		node.CreateToken(apitypes.Token{Name: "rotated", Admin: true})
		_, err := node.Service.RotateToken(t.Context(), node.Admin, "rotated",
			apitypes.Rotation{Grace: "1h", ExpiresIn: "1h"})
		testutil.RequireNoError(t, err)
		view := node.Store.Acquire()
		tokens, err := system.Tokens.List(view)
		expected := time.Unix(0, view.Time()).Add(time.Hour)
		view.Release()
		if err != nil || len(tokens) != 4 {
			t.Fatalf("tokens = %+v (error %v), expected four secrets", tokens, err)
		}
		for _, token := range tokens {
			if token.Name != "admin" && token.ExpiresAt.Sub(expected).Abs() > 30*time.Minute {
				t.Errorf("offset %v: a secret of %s expires at %v, expected about %v", offset, token.Name,
					token.ExpiresAt, expected)
			}
		}
	}
}

func TestTokenExpiresAtACutOffNodeWithASlowClock(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{LogTimeOffset: time.Hour})
	secret := node.CreateToken(apitypes.Token{Name: "brief", Admin: true, ExpiresIn: "1s"})
	node.SetLeadership(1, false)
	node.WaitUntil("the token expires", func() bool {
		testutil.RequireNoError(t, node.Service.ObserveLogTime(t.Context()))
		_, err := node.Service.Authenticate(t.Context(), secret)
		return err != nil && strings.Contains(err.Error(), "expired")
	})
}
