package service

import (
	"log/slog"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

// A copy from 40c47cac does not say whether the token may write outside the scope.
func TestScopedFollowerCallsATokenReadOnlyOnlyIfItsCopySaysSo(t *testing.T) {
	stored, err := store.Open(store.Options{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	defer stored.Close()
	for _, isKnown := range []bool{false, true} {
		token := system.Token{ReadPrefixes: []string{"routes/"}, WritesOnlyInScope: isKnown}
		caller := &Caller{secret: "secret", token: token, scopedGrants: newScopedGrants(stored, nil, &token)}
		if err := caller.CheckWriter(); (err != nil) != isKnown {
			t.Errorf("error with WritesOnlyInScope %t = %v", isKnown, err)
		}
	}
}
