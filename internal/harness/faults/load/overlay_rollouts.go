package load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// rolloutAction is what a rolloutDriver does to an active rollout.
type rolloutAction int

const (
	actionPromote rolloutAction = iota
	actionRenew
	// actionApply must be refused.
	actionApply
	actionFinish
	actionAbort
	// actionRace sends a finish and an abort at once.
	actionRace
	// actionAbandon renews the rollout for shortLifetime, and leaves it to the leader.
	actionAbandon
)

// rolloutPlans are used in turn, so that a short run has every kind of step.
var rolloutPlans = [][]rolloutAction{
	{actionPromote, actionPromote, actionFinish},
	{actionApply, actionRenew, actionAbort},
	{actionPromote, actionAbandon},
	{actionPromote, actionRace},
}

// rolloutDriver runs one rollout of prefix after another. Only its own loop uses it, apart from the atomic members.
type rolloutDriver struct {
	*overlayLoad
	prefix      string
	hasBulkKeys bool
	planNumber  int
	// input has the permanent entries of the last input, and actions the rest of the plan of rolloutID.
	input     map[string]string
	actions   []rolloutAction
	rolloutID uint64

	startCount atomic.Int64
	// isHeld keeps the driver from ending or promoting a rollout, and heldID is that rollout.
	isHeld atomic.Bool
	heldID atomic.Uint64
}

// HasRunEveryRolloutPlan reports whether each kind of rollout step has been sent, and its rollout has ended.
func (w *Workload) HasRunEveryRolloutPlan() bool {
	// The two drivers begin half of the plans apart.
	return !slices.ContainsFunc(w.overlays.drivers, func(d *rolloutDriver) bool {
		return d.startCount.Load() <= int64(len(rolloutPlans)/2)
	})
}

// HoldRollout keeps the present or the next rollout of one rule set active until release is called. getIndex returns 0
// until there is one, and then its start index.
func (w *Workload) HoldRollout() (getIndex func() uint64, release func()) {
	driver := w.overlays.drivers[0]
	driver.heldID.Store(0)
	driver.isHeld.Store(true)
	return driver.heldID.Load, func() { driver.isHeld.Store(false) }
}

// fetchRollouts records a list of the rollouts, or returns nil.
func (o *overlayLoad) fetchRollouts(random *rand.Rand, query checker.Query) *checker.RolloutList {
	list, endpoint, parameters := new(checker.RolloutList), o.chooseFullEndpoint(random), encodeQuery(query)
	parameters.Set("prefix", o.GetOverlayPrefix())
	path := (&url.URL{Path: "/v1/rollouts", RawQuery: parameters.Encode()}).String()
	list.Call = o.timeCall(endpoint, callTimeout, func(ctx context.Context) error {
		_, err := endpoint.Client.(*HTTPClient).ExchangeJSON(ctx, http.MethodGet, path, nil, list)
		return err
	})
	if list.ErrorCode != "" {
		return nil
	}
	o.withLock(func() { o.record.Lists = append(o.record.Lists, list) })
	return list
}

// sendNextStep decides by a linearizable list. So the history has the end of each rollout before the next one
// replaces it there.
func (d *rolloutDriver) sendNextStep(random *rand.Rand) {
	list := d.fetchRollouts(random, checker.Query{Linearizable: true})
	if list == nil {
		return
	}
	offset := slices.IndexFunc(list.Items, func(item checker.RolloutStatus) bool { return item.Prefix == d.prefix })
	if offset < 0 {
		d.startRollout(random)
		return
	}
	switch current := list.Items[offset]; {
	case current.State != checker.RolloutActive || len(d.actions) == 0:
		// The leader ends it.
	case d.isHeld.Load():
		d.heldID.Store(current.ID)
	default:
		d.sendAction(random, d.actions[0])
		d.actions = d.actions[1:]
	}
}

func (d *rolloutDriver) startRollout(random *rand.Rand) {
	if random.IntN(4) == 0 {
		d.sendStep(random, d.drawPublication(random, checker.StepApply, longLifetime))
	}
	// Only a rollout that never finishes has short-lived entries. If the base had one, the model could not tell whether
	// a later start has staged its removal, or found it expired.
	plan, entryTTL := rolloutPlans[d.planNumber%len(rolloutPlans)], longLifetime
	if slices.Contains(plan, actionAbort) || slices.Contains(plan, actionAbandon) {
		entryTTL = shortLifetime
	}
	step := d.drawPublication(random, checker.StepStart, entryTTL)
	step.Only, step.RevertAfter = []string{CanarySelector}, longLifetime
	d.rolloutID, d.actions = d.sendStep(random, step), plan
	d.planNumber++
	d.startCount.Add(1)
}

// drawPublication changes, keeps and drops some keys of the last input, and gives some entryTTL. It always changes
// one, so that it commits.
func (d *rolloutDriver) drawPublication(
	random *rand.Rand, kind checker.StepKind, entryTTL time.Duration,
) *checker.Step {
	step, input := d.newStep(kind), map[string]string{}
	step.Prefix, step.EntryTTLs = d.prefix, map[string]time.Duration{}
	for i := range overlayKeyCount {
		switch key, choice := fmt.Sprint(d.prefix, i), random.IntN(4); {
		case choice == 0 && d.input[key] != "":
			input[key] = d.input[key]
		case choice == 1:
			input[key], step.EntryTTLs[key] = step.ID+":", entryTTL
		case choice == 2:
			input[key] = step.ID + ":"
		}
	}
	input[d.prefix+"version"] = step.ID + ":"
	if d.hasBulkKeys && random.IntN(3) == 0 {
		for i := range bulkKeyCount {
			input[fmt.Sprint(d.prefix, "bulk/", i)] = step.ID + ":" + generatePadding(random, bulkValueSize)
		}
	}
	for key, value := range input {
		step.Ops = append(step.Ops, checker.Op{Kind: checker.Put, Key: key, Value: value})
	}
	// An expiring value is never sent again, since the history could not show that only its expiry has changed.
	maps.DeleteFunc(input, func(key, _ string) bool { return step.EntryTTLs[key] != 0 })
	d.input = input
	return step
}

func (d *rolloutDriver) sendAction(random *rand.Rand, action rolloutAction) {
	newRolloutStep := func(kind checker.StepKind) *checker.Step {
		step := d.newStep(kind)
		step.Prefix, step.RolloutID = d.prefix, d.rolloutID
		return step
	}
	step := newRolloutStep(checker.StepPromote)
	step.RevertAfter = longLifetime
	switch site := chooseElement(random, d.sites); action {
	case actionPromote:
		step.Only = []string{chooseElement(random, []string{"site=" + site, "region=" + d.Regions[site], "tier=large"})}
	case actionAbandon:
		step.RevertAfter = 2 * shortLifetime
	case actionApply:
		// No later input repeats a value of this one, or the checker would take that value for its commit.
		input := d.input
		step, d.input = d.drawPublication(random, checker.StepApply, longLifetime), input
	case actionFinish:
		step = newRolloutStep(checker.StepFinish)
	case actionRace:
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { d.sendStep(d.newRandom(), newRolloutStep(checker.StepFinish)) })
		fallthrough
	case actionAbort:
		step = newRolloutStep(checker.StepAbort)
	}
	d.sendStep(random, step)
}
