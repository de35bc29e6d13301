package service

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

func TestRecordsOfFormat3AreRefusedBeforeTheSwitch(t *testing.T) {
	opened, err := store.Open(store.Options{
		Directory: t.TempDir(), Retention: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	s, view := New(Config{Store: opened}), opened.Acquire() // An empty store has not passed the switch.
	defer view.Release()
	replica := system.Site{Name: "fra-1", Address: "fra-1.invalid:7400"}
	testutil.RequireNoError(t, s.validateSite(view, &replica))
	replica.UpdateLabels(map[string]string{"ring": "canary"})
	admin := &Caller{secret: "secret", token: system.Token{Admin: true}}
	_, overlayErr := s.Write(t.Context(), admin,
		&txn.Request{Overlay: &txn.OverlayChange{Action: txn.AbortRollout, Prefix: []byte("a/"), RolloutID: 2}})
	_, guardErr := s.SetGuard(t.Context(), admin, system.Guard{RequireStages: "ring=canary:5m"}, 0)
	_, grantErr := s.Write(t.Context(), admin, &txn.Request{Lease: &txn.LeaseChange{ID: 1, TTL: time.Hour}})
	_, attachErr := s.Write(t.Context(), admin, &txn.Request{ElseOps: []kv.Op{{Key: []byte("a"), LeaseID: 1}}})
	_, renewalErr := s.StartRenewal(admin, 1)
	for subject, err := range map[string]error{
		"a lease":             grantErr,
		"a put with a lease":  attachErr,
		"a renewal":           renewalErr,
		"a rollout":           overlayErr,
		"required stages":     guardErr,
		"a label":             s.validateSite(view, &replica),
		"a site of followers": s.validateSite(view, &system.Site{Name: "shop", IsFollower: true}),
		"a join token":        s.checkJoinToken(view, &system.Token{Name: "servers", Join: "fra-1"}),
	} {
		if err == nil || !strings.Contains(err.Error(), "needs log format 3") {
			t.Errorf("%s gave the error %v, expected one that names format 3", subject, err)
		}
	}
}

func TestScopedFollowerCannotReportAnotherSite(t *testing.T) {
	partner := Membership{Site: "partner", Scope: system.NewPrefixSet([]string{"routes/"})}
	if site := partner.resolveSite("fra-1"); site != partner.Site {
		t.Errorf("its report is for site %q, expected %q", site, partner.Site)
	}
}

func TestFollowerThatServesAnotherSiteThanItsTokensConfirmsNothing(t *testing.T) {
	for site, expected := range map[string]bool{"fra-1": true, "": true, "ams-1": false, apitypes.BaseSite: false} {
		report := apitypes.Status{Ready: true, Site: site}
		if (&Membership{Site: "fra-1"}).checkServedSite(&report); report.Ready != expected {
			t.Errorf("a follower that serves %q has ready=%t, expected %t", site, report.Ready, expected)
		}
	}
}
