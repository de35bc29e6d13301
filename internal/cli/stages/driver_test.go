package stages

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
)

// period is the times from start up to, but excluding, end.
type period struct{ start, end time.Duration }

const never = 1000 * time.Hour

// faults says what goes wrong when. Times count from the start of the rollout.
type faults struct {
	canaryCutOff, canaryOverridden, checkFails, noQuorum, frozen period
	// From relabelTime on, relabeledCanaries are the sites of ring=canary. The check fails for a site named "broken".
	relabelTime       time.Duration
	relabeledCanaries []string
	// excusedOutages has, by site, an outage that a minimum percentage lets each wait pass.
	excusedOutages map[string]period
	// canaryRestartTime, unless 0, is when the process of ring=canary starts anew.
	canaryRestartTime time.Duration
	// From snapshotTime on, unless that is 0, the node lacks the log of earlier times.
	snapshotTime time.Duration
	// These are as in client.WaitResult.
	incompleteSites, unaffectedSites []string
	// loadDuration is how long the first wait takes, and checkDuration each check.
	loadDuration, checkDuration time.Duration
	// At actionTime another user ends the rollout with otherEnd, or else the Driver is interrupted.
	actionTime time.Duration
	otherEnd   client.RolloutState
}

// fakeCluster has one site for each selector, which is named like it. It aborts at the deadline, as the leader does.
type fakeCluster struct {
	faults
	startTime time.Time

	mutex    sync.Mutex
	rollout  client.Rollout
	index    uint64
	deadline time.Duration
	// events holds each change of what a site sees, with its time.
	events []string
}

func (c *fakeCluster) isIn(p period) bool {
	elapsed := time.Since(c.startTime)
	return p.start <= elapsed && elapsed < p.end
}

func (c *fakeCluster) endLocked(state client.RolloutState, author string, elapsed time.Duration) {
	c.rollout.State, c.rollout.End = state, &client.RolloutEnd{Author: author}
	c.events = append(c.events, fmt.Sprintf("%v %s by %s", elapsed, state, author))
}

// commitChange calls change if the rollout is active. One that is already in the state target needs no change.
func (c *fakeCluster) commitChange(target client.RolloutState, change func() error) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rollout.State == client.RolloutActive && time.Since(c.startTime) >= c.deadline {
		c.endLocked(client.RolloutAborted, "leader", c.deadline)
	}
	switch {
	case c.isIn(c.noQuorum):
		return 0, errcode.New(client.NoQuorum, "no leader")
	case c.rollout.State == client.RolloutActive:
		c.index++
		return c.index, change()
	case c.rollout.State == target:
		return c.index, nil
	}
	return 0, errcode.New(client.ConditionFailed, "the rollout has ended")
}

func (c *fakeCluster) endRollout(state client.RolloutState, author string) (uint64, error) {
	return c.commitChange(state, func() error {
		c.endLocked(state, author, time.Since(c.startTime))
		return nil
	})
}

func (c *fakeCluster) PromoteRollout(_ context.Context, selectors ...string) (uint64, error) {
	return c.commitChange(client.RolloutActive, func() error {
		if len(selectors) > 0 && !slices.Contains(c.rollout.Sites, selectors[0]) {
			if c.isIn(c.frozen) {
				return errcode.New(client.GuardFailed, "frozen")
			}
			c.rollout.Sites = append(c.rollout.Sites, selectors...)
			c.rollout.Stages = append(c.rollout.Stages, client.RolloutStage{Only: selectors, Sites: selectors})
			c.events = append(c.events, fmt.Sprintf("%v %s", time.Since(c.startTime), selectors[0]))
		}
		c.deadline = time.Since(c.startTime) + DefaultRevertAfter
		return nil
	})
}

func (c *fakeCluster) FinishRollout(context.Context) (client.RolloutResult, error) {
	index, err := c.endRollout(client.RolloutFinished, "driver")
	return client.RolloutResult{Index: index}, err
}

func (c *fakeCluster) AbortRollout(ctx context.Context, _ string) (uint64, error) {
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	return c.endRollout(client.RolloutAborted, "driver")
}

func (c *fakeCluster) FetchRollout(context.Context) (client.Rollout, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rollout := c.rollout
	if c.relabeledCanaries != nil && c.isIn(period{c.relabelTime, never}) {
		rollout.Stages = slices.Clone(rollout.Stages)
		rollout.Stages[0].Sites = c.relabeledCanaries
		rollout.Sites = slices.Concat(c.relabeledCanaries, rollout.Sites[1:])
	}
	rollout.Evidence = &client.RolloutEvidence{Sites: rollout.Sites}
	if c.isIn(c.canaryOverridden) {
		rollout.Overridden = &client.Overridden{Sites: []string{"ring=canary"}}
	}
	return rollout, nil
}

// FetchEvidence numbers its statuses by their time.
func (c *fakeCluster) FetchEvidence(ctx context.Context, sinceIndex uint64) (client.Rollout, uint64, error) {
	rollout, err := c.FetchRollout(ctx)
	elapsed := time.Since(c.startTime)
	if sinceIndex != 0 && time.Duration(sinceIndex) < c.snapshotTime && c.snapshotTime <= elapsed {
		return client.Rollout{}, 0, errcode.New(client.Compacted, "the index is older than the log")
	}
	wasOverridden := sinceIndex != 0 && time.Duration(sinceIndex) < c.canaryOverridden.end &&
		c.canaryOverridden.start <= elapsed
	if wasOverridden || rollout.Overridden != nil {
		rollout.Evidence.Sites = removeSites(rollout.Sites, []string{"ring=canary"})
	}
	return rollout, uint64(elapsed) + 1, err
}

func (c *fakeCluster) WaitForSites(
	ctx context.Context, selectors []string, _ uint64, timeout time.Duration,
) (result client.WaitResult, err error) {
	delay := c.loadDuration - time.Since(c.startTime)
	if slices.Contains(selectors, "ring=canary") && c.isIn(c.canaryCutOff) {
		delay = c.canaryCutOff.end - time.Since(c.startTime)
	}
	if !syncutil.Sleep(ctx, max(0, min(delay, timeout))) {
		return result, ctx.Err()
	} else if delay > timeout {
		return result, errors.New("the canary is behind")
	}
	rollout, err := c.FetchRollout(ctx)
	result.ConfirmedSites = slices.DeleteFunc(slices.Clone(rollout.Sites), func(site string) bool {
		return c.isIn(c.excusedOutages[site])
	})
	result.IncompleteSites, result.UnaffectedSites = c.incompleteSites, c.unaffectedSites
	if c.canaryRestartTime != 0 && c.isIn(period{c.canaryRestartTime, never}) {
		result.StartTimes = map[string]time.Time{"ring=canary": c.startTime.Add(c.canaryRestartTime)}
	}
	return result, err
}

func (c *fakeCluster) runCheck(ctx context.Context, subject Subject) error {
	if c.isIn(c.checkFails) || slices.Contains(subject.Sites, "broken") {
		return fmt.Errorf("errors at %s", subject.Sites)
	}
	syncutil.Sleep(ctx, c.checkDuration)
	return ctx.Err()
}

// runDriver returns the events up to well after the end of the Driver, and its error.
func runDriver(t *testing.T, injected faults) (events string, err error) {
	cluster := &fakeCluster{faults: injected, startTime: time.Now(), deadline: DefaultRevertAfter}
	cluster.rollout.State = client.RolloutActive
	_, err = cluster.PromoteRollout(t.Context(), "ring=canary")
	stages, parseErr := system.ParseStages("ring=canary:5m,region=europe:10m")
	testutil.RequireNoError(t, errors.Join(err, parseErr))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if injected.otherEnd != "" {
		time.AfterFunc(injected.actionTime, func() { _, _ = cluster.endRollout(injected.otherEnd, "operator") })
	} else if injected.actionTime != 0 {
		time.AfterFunc(injected.actionTime, cancel)
	}
	driver := Driver{
		Cluster: cluster, Stages: stages, RevertAfter: DefaultRevertAfter, Timeout: 3 * time.Minute,
		RunCheck: cluster.runCheck, CheckInterval: 7 * time.Second,
		ReportProgress: t.Logf,
	}
	_, err = driver.Run(ctx)
	time.Sleep(2 * time.Minute)
	_, _ = cluster.PromoteRollout(t.Context()) // It makes the deadline take effect.
	return strings.Join(cluster.events[1:], ", "), err
}

func TestDriverFinishesOnlyAHealthyRollout(t *testing.T) {
	const second, minute = time.Second, time.Minute
	pair := []string{"ring=canary", "spare"}
	const onTime = "5m0s region=europe, 15m0s finished by driver"
	tests := []struct {
		name                          string
		faults                        faults
		expectedEvents, expectedError string
	}{
		{"healthy", faults{}, onTime, ""},
		{"duration starts after loading, with renewals", faults{loadDuration: 2 * minute},
			"7m0s region=europe, 17m0s finished by driver", ""},
		{"check longer than the deadline", faults{checkDuration: 143 * second},
			"7m23s region=europe, 19m46s finished by driver", ""},
		{"short loss of the canary", faults{canaryCutOff: period{minute, minute + 9*second}}, onTime, ""},
		{"election", faults{noQuorum: period{minute, minute + 8*second}}, onTime, ""},
		{"long election", faults{noQuorum: period{minute, minute + 20*second}},
			"5m21s region=europe, 15m21s finished by driver", ""},
		{"failover to a node without the log", faults{snapshotTime: 62 * second},
			"10m0s region=europe, 20m0s finished by driver", ""},
		{"quick restart of the canary", faults{
			canaryCutOff: period{minute, minute + 5*second}, canaryRestartTime: minute + 4*second,
		}, onTime, ""},
		{"canary is down while the cluster is lost", faults{
			noQuorum: period{minute, 2 * minute}, canaryCutOff: period{minute, 2 * minute},
			canaryRestartTime: 2*minute - second,
		}, "2m0s aborted by driver", "no site has had the change for the whole stage"},
		{"broken canary stores a part of the change", faults{
			relabeledCanaries: []string{"ring=canary", "broken"}, incompleteSites: []string{"broken"},
		}, "0s aborted by driver", "errors at [ring=canary broken]"},
		{"broken canary stores none of the change", faults{
			relabeledCanaries: []string{"ring=canary", "broken"}, incompleteSites: []string{"broken"},
			unaffectedSites: []string{"broken"},
		}, onTime, ""},
		{"only canary stores a part of the change", faults{incompleteSites: []string{"ring=canary"}},
			"2m59s aborted by driver", "has confirmed"},
		{"guard whose clock is behind", faults{frozen: period{minute, 5*minute + 2*second}},
			"5m2s region=europe, 15m2s finished by driver", ""},
		{"check fails at once", faults{checkFails: period{0, never}},
			"0s aborted by driver", "stage 1 (ring=canary) failed: errors at [ring=canary]"},
		{"check fails once", faults{checkFails: period{70 * second, 71 * second}},
			"1m10s aborted by driver", "errors at"},
		{"check fails at the very end", faults{checkFails: period{15 * minute, never}},
			"5m0s region=europe, 15m0s aborted by driver", "errors at [region=europe]"},
		{"canary never loads it", faults{canaryCutOff: period{0, never}}, "3m0s aborted by driver", "is behind"},
		{"canary is cut off at the very end", faults{canaryCutOff: period{5*minute - 1, never}},
			"5m9s aborted by driver", "is behind"},
		{"canary is cut off in the next stage", faults{canaryCutOff: period{6 * minute, never}},
			"5m0s region=europe, 6m9s aborted by driver", "stage 2 (region=europe) failed: the canary is behind"},
		{"loss of the canary for 10 s", faults{canaryCutOff: period{minute + 1, minute + 1 + 10*second}},
			"1m10s aborted by driver", "is behind"},
		{"brief override", faults{canaryOverridden: period{61 * second, 62 * second}},
			"1m5s aborted by driver", "would not test it"},
		{"override after the duration, during the last check",
			faults{checkDuration: 143 * second, canaryOverridden: period{7*minute + 22*second, never}},
			"7m23s aborted by driver", "override"},
		{"one canary is down", faults{relabeledCanaries: pair, excusedOutages: map[string]period{"spare": {0, never}}},
			onTime, ""},
		{"one canary is down and the other overridden", faults{
			relabeledCanaries: pair, canaryOverridden: period{0, never},
			excusedOutages: map[string]period{"spare": {0, never}},
		}, "2m59s aborted by driver", "has confirmed"},
		{"the canaries are down in turn", faults{relabeledCanaries: pair, excusedOutages: map[string]period{
			"spare": {minute, 2 * minute}, "ring=canary": {3 * minute, 4 * minute},
		}}, "3m8s aborted by driver", "has confirmed"},
		{"freeze", faults{frozen: period{minute, never}}, "5m5s aborted by driver", "frozen"},
		{"canary is overridden", faults{canaryOverridden: period{0, never}}, "0s aborted by driver", "override"},
		{"canary is overridden during its stage", faults{canaryOverridden: period{61 * second, never}},
			"1m5s aborted by driver", "override"},
		{"healthy canary is added", faults{relabelTime: minute, relabeledCanaries: []string{"ring=canary", "new"}},
			onTime, ""},
		{"broken canary is added", faults{relabelTime: minute, relabeledCanaries: []string{"ring=canary", "broken"}},
			"1m3s aborted by driver", "errors at [ring=canary broken]"},
		{"canary is replaced", faults{relabelTime: 61 * second, relabeledCanaries: []string{"new"}},
			"1m2s aborted by driver", "no site has had the change for the whole stage"},
		{"interrupted", faults{actionTime: 61 * second, checkDuration: 2 * minute},
			"1m1s aborted by driver", "interrupted"},
		{"cluster is lost", faults{noQuorum: period{61 * second, never}},
			"2m30s aborted by leader", "The abort failed too"},
		{"aborted by another user", faults{actionTime: 61 * second, otherEnd: client.RolloutAborted},
			"1m1s aborted by operator", "operator aborted the rollout"},
		{"finished by another user", faults{actionTime: 61 * second, otherEnd: client.RolloutFinished},
			"1m1s finished by operator", ""},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				events, err := runDriver(t, test.faults)
				if events != test.expectedEvents {
					t.Errorf("events = %q, expected %q", events, test.expectedEvents)
				}
				expectsError := test.expectedError != ""
				if (err != nil) != expectsError || !strings.Contains(fmt.Sprint(err), test.expectedError) {
					t.Errorf("error = %v, expected %q", err, test.expectedError)
				}
			})
		})
	}
}

// deafCluster commits the finish, and loses every response until failedAt+outage.
type deafCluster struct {
	*fakeCluster
	outage   time.Duration
	failedAt time.Time
}

func (c *deafCluster) isDeaf() bool { return !c.failedAt.IsZero() && time.Since(c.failedAt) < c.outage }

func (c *deafCluster) FinishRollout(ctx context.Context) (client.RolloutResult, error) {
	result, err := c.fakeCluster.FinishRollout(ctx)
	if c.failedAt.IsZero() {
		c.failedAt = time.Now()
	}
	if c.isDeaf() {
		return result, &client.Error{Code: client.OutcomeUnknown}
	}
	return result, err
}

func (c *deafCluster) AbortRollout(ctx context.Context, reason string) (uint64, error) {
	if time.Sleep(time.Minute); c.isDeaf() {
		return 0, &client.Error{Code: client.Unreachable}
	}
	return c.fakeCluster.AbortRollout(ctx, reason)
}

func TestLostFinishIsNeverReportedAsAWithdrawal(t *testing.T) {
	const shortOutage = DefaultRevertAfter + 30*time.Second
	for outage, expected := range map[time.Duration]error{shortOutage: nil, never: ErrUnknownEnd} {
		virtualtime.RunTest(t, func(t *testing.T) {
			cluster := &fakeCluster{startTime: time.Now(), deadline: DefaultRevertAfter}
			cluster.rollout.State = client.RolloutActive
			driver := Driver{
				Cluster: &deafCluster{fakeCluster: cluster, outage: outage}, RevertAfter: DefaultRevertAfter,
				ReportProgress: t.Logf,
			}
			if _, err := driver.Run(t.Context()); !errors.Is(err, expected) {
				t.Errorf("error after an outage of %v = %v, expected %v", outage, err, expected)
			}
		})
	}
}
