package resp

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// maxBlockInterval is how long after its last block an idle leader can still confirm it.
const maxBlockInterval = 250 * time.Millisecond

// memberValue is the value of a key that SADD creates. A list file gives the same.
var memberValue = []byte("1")

// errRepeatedValues divides a pipeline. No client sees it.
var errRepeatedValues = errcode.New(errcode.TooLarge, "the commands put over %d bytes of values again",
	maxPipelinedSize)

// dependency is the property of a stored key that a command depends on. Each value includes the previous one.
type dependency uint8

const (
	dependsOnExistence dependency = iota + 1
	dependsOnValue
	// dependsOnExpiry conflicts with every put of the key.
	dependsOnExpiry
)

// plannedKey is the state of a key after the commands that were planned so far.
type plannedKey struct {
	key []byte
	// isKnown is set once the key was read or written, and isChanged once it was written.
	isKnown, isChanged bool
	// isInStep is set while the key is one of writePlan.stepKeys.
	isInStep bool
	// isDeletedInStep is set if the current step has deleted the key, even if it has put it again.
	isDeletedInStep bool
	exists          bool
	value           []byte
	// storedValue is still mapped and encoded. Only a command that depends on it makes a copy.
	storedValue codec.Value
	// ttl is 0 for a permanent key. That of a stored key is too long by up to maxTTLError.
	ttl, maxTTLError time.Duration
	// hiddenTTL is that of the temporary value which the stored key hides, once EXPIRE GT has read it.
	hiddenTTL time.Duration
	// modIndex is that of the stored key, and checked what the conditions require of it.
	modIndex uint64
	checked  dependency
}

// deferredCount adds one to a command's count if the key existed before the commit, or if it
// did not for a put. It is resolved afterwards, so that it needs no condition.
type deferredCount struct {
	commandIndex int
	key          []byte
}

// writePlan is one transaction with the effect and the replies of commands executed in order.
// Commands that depend on a stored key read the local state, and the conditions make the
// leader confirm what they read.
type writePlan struct {
	commands []writeCommand
	// isPipeline makes each command a step of its own. A MULTI block is one step.
	isPipeline bool
	keys       map[string]*plannedKey
	request    txn.Request
	// stepKeys holds the keys that the current step changes.
	stepKeys []*plannedKey
	// stepTypeOps declare the types of the collections to which the current step adds. declaredTypes covers all steps.
	stepTypeOps   []kv.Op
	declaredTypes map[string]system.CollectionType
	// putKeys holds the keys that the commands have put, and not deleted since.
	putKeys btree.Set[string]
	// repeatedSize counts the bytes of the values that steps put again, which no reservation covers.
	repeatedSize int
	// emptySetConditions confirm that the names which SETNX takes are no sets. They are sent if they fit.
	emptySetConditions []txn.Condition
	// counts holds the replyCount of each command, apart from deferredCounts.
	counts         []int64
	deferredCounts []deferredCount
	// read is nil if no command depends on the state. It is unused if isAssumed.
	read      stateReader
	freshness service.Freshness
	// readErr is why a pipeline that needs read has none.
	readErr error
	// commandErrors holds, by command index, the replies of those commands of a pipeline that fail alone.
	commandErrors map[int]error
	// reserveMemory adds to the memory that the request holds.
	reserveMemory func(size int) error
	// isAssumed is set if the only command has one key whose existence decides it. The plan
	// assumes that it applies, so a failed condition is its result and not a conflict.
	isAssumed bool
}

func newWritePlan(commands []writeCommand, isPipeline bool) *writePlan {
	return &writePlan{
		commands: commands, isPipeline: isPipeline, counts: make([]int64, len(commands)),
		keys: map[string]*plannedKey{}, declaredTypes: map[string]system.CollectionType{},
		isAssumed: canAssumeOutcome(commands),
	}
}

func canAssumeOutcome(commands []writeCommand) bool {
	return len(commands) == 1 && canBeAssumed(commands[0]) && !commands[0].isUnresolved
}

func (p *writePlan) needsRead() bool {
	return !p.isAssumed && slices.ContainsFunc(p.commands, func(command writeCommand) bool {
		return !isUnconditionalPut(command) && (p.isPipeline || !deletesMembers(command))
	})
}

func isUnconditionalPut(command writeCommand) bool { return command.effect == effectPut }

func canBeAssumed(command writeCommand) bool {
	return len(command.names) == 1 && !command.hasDroppedMember && (command.effect == effectPutIfAbsent ||
		command.effect == effectPutIfPresent && !command.mayNameCollection)
}

func deletesMembers(command writeCommand) bool {
	return command.effect == effectDelete && len(command.prefix) > 0
}

// isDecidedByLeader reports whether command needs the local state only to share a commit.
// In a commit of its own, its reply follows from the leader's result.
func isDecidedByLeader(command writeCommand) bool {
	return canBeAssumed(command) || deletesMembers(command)
}

// needsLocalState reports whether command reads the local state even before a commit of its own.
func needsLocalState(command writeCommand) bool {
	return !isUnconditionalPut(command) && !isDecidedByLeader(command)
}

func (p *writePlan) failCommand(commandIndex int, err error) {
	if p.commandErrors == nil {
		p.commandErrors = map[int]error{}
	}
	p.commandErrors[commandIndex] = err
}

// planCommands must run inside the Guard of p.read, if there is one.
func (p *writePlan) planCommands(caller *service.Caller) error {
	for commandIndex := range p.commands {
		if p.readErr != nil && needsLocalState(p.commands[commandIndex]) {
			p.failCommand(commandIndex, p.readErr)
			continue
		}
		command := &p.commands[commandIndex]
		for i, name := range command.names {
			value := memberValue
			if command.values != nil {
				value = command.values[i]
			}
			key := p.getKey(command.prefix, name)
			if err := cmp.Or(caller.CheckWriteKey(key.key), txn.ValidateOp(&kv.Op{Key: key.key})); err != nil {
				return err
			}
			if err := p.planKey(commandIndex, key, value); err != nil {
				return err
			}
		}
		if p.isPipeline || commandIndex == len(p.commands)-1 {
			p.finishStep()
		}
	}
	if len(p.request.StepOpCounts) == 1 {
		p.request.StepOpCounts = nil
	}
	if count := len(p.request.Conditions); count > txn.MaxConditions {
		return errcode.New(errcode.TooLarge, "the command or MULTI block depends on %d stored keys, over the limit "+
			"of %d; send fewer members at once", count, txn.MaxConditions)
	} else if count+len(p.emptySetConditions) <= txn.MaxConditions {
		p.request.Conditions = append(p.request.Conditions, p.emptySetConditions...)
	}
	return nil
}

// finishStep adds only the last write of each key, so no watcher sees a value that no guard has checked.
// A deletion before that write stays, because it also removes what a put would keep: a hidden or a staged value.
func (p *writePlan) finishStep() {
	start := len(p.request.Ops)
	for _, key := range p.stepKeys {
		if key.isDeletedInStep {
			p.request.Ops = append(p.request.Ops, kv.Op{Kind: kv.Delete, Key: key.key})
		}
		if key.exists {
			p.request.Ops = append(p.request.Ops, kv.Op{Kind: kv.Put, Key: key.key, Value: key.value, TTL: key.ttl})
		}
		key.isInStep, key.isDeletedInStep = false, false
	}
	p.request.Ops = append(p.request.Ops, p.stepTypeOps...)
	if len(p.stepKeys) > 0 {
		p.request.StepOpCounts = append(p.request.StepOpCounts, uint64(len(p.request.Ops)-start))
	}
	p.stepKeys, p.stepTypeOps = p.stepKeys[:0], p.stepTypeOps[:0]
}

// declareType accompanies the put of a member. It does so even if the local state has the type,
// because the leader may have removed that record since.
func (p *writePlan) declareType(command *writeCommand) {
	if command.collectionType != "" && p.declaredTypes[string(command.prefix)] != command.collectionType {
		p.declaredTypes[string(command.prefix)] = command.collectionType
		p.stepTypeOps = append(p.stepTypeOps, system.BuildCollectionOp(command.prefix, command.collectionType))
	}
}

func (p *writePlan) getKey(prefix, name []byte) *plannedKey {
	if len(prefix) > 0 {
		name = slices.Concat(prefix, name)
	}
	key := p.keys[string(name)]
	if key == nil {
		key = &plannedKey{key: name}
		p.keys[string(name)] = key
	}
	return key
}

func (p *writePlan) planKey(commandIndex int, key *plannedKey, value []byte) (err error) {
	command := &p.commands[commandIndex]
	isCounted, exists, ttl := true, command.effect != effectDelete, command.ttl
	switch command.effect {
	case effectPut, effectDelete:
		// A deferred count would need a read after the commit, which fails at a node that stays behind.
		if command.effect == effectDelete && p.isPipeline {
			if err := p.requireState(key, dependsOnExistence); err != nil {
				return err
			}
		}
		if command.effect == effectDelete && len(command.prefix) == 0 {
			if err := p.refuseCollection(key); err != nil {
				return err
			}
		}
		isCounted = key.isKnown && key.exists != exists
		if !key.isKnown && command.reply == replyCount {
			p.deferredCounts = append(p.deferredCounts, deferredCount{commandIndex, key.key})
		}
	case effectPutIfAbsent, effectPutIfPresent:
		mustExist := command.effect == effectPutIfPresent
		if p.isAssumed {
			key.isKnown, key.exists = true, mustExist
		}
		if err := p.requireState(key, dependsOnExistence); err != nil {
			return err
		}
		if !key.exists && p.mayNameCollection(command, key.key) {
			if mustExist {
				return p.refuseCollection(key)
			}
			count := len(p.request.Conditions)
			if hasMembers, err := p.requireMembers(key.key); hasMembers || err != nil {
				return err
			}
			p.emptySetConditions = append(p.emptySetConditions, p.request.Conditions[count:]...)
			p.request.Conditions = p.request.Conditions[:count]
		} else if !key.exists && command.confirmsAbsentType {
			recordKey := system.Collections.Key(string(appendCollectionPrefix(nil, key.key)))
			p.emptySetConditions = append(p.emptySetConditions, txn.RequireModIndex(kv.System, recordKey, 0))
		}
		if key.exists != mustExist {
			if isDropped, err := p.requireDroppedValue(command, key); !isDropped {
				return err
			}
			isCounted, value = false, key.value
		}
	case effectExpire, effectPersist:
		if isApplied, err := p.decideExpiry(command, key); !isApplied {
			return err
		}
		if command.rules.ifLater {
			ttl = max(ttl, key.ttl, key.hiddenTTL) // If it is unknown which is later, the key must outlast both.
		}
		if key.isChanged && p.isPipeline {
			if p.repeatedSize += len(key.value); p.repeatedSize > maxPipelinedSize {
				return errRepeatedValues
			}
		}
		exists, value = command.effect == effectPersist || ttl > 0, key.value
	}
	key.exists, key.value, key.ttl, key.maxTTLError, key.hiddenTTL = exists, value, ttl, 0, 0
	p.recordChange(key)
	p.declareType(command)
	if isCounted {
		p.counts[commandIndex]++
	}
	return nil
}

// requireDroppedValue reports whether command, which found key in the base, must put its value again. Without that
// put, the member would stay absent at the sites of a rollout that drops it, and the finish would remove it everywhere.
//
// NX with a value has no right answer where the key is dropped. A null would contradict that site's reads, and a put
// would replace the value of the other sites, which an abort keeps. So it fails.
func (p *writePlan) requireDroppedValue(command *writeCommand, key *plannedKey) (isDropped bool, err error) {
	if !command.hasDroppedMember || key.isChanged {
		return false, nil
	}
	if isDropped, err = p.read.IsDroppedByRollout(key.key); !isDropped || err != nil {
		return false, err
	} else if command.values != nil {
		return false, errcode.New(errcode.ConditionFailed, "key %.200q is absent here only because a rollout in "+
			"progress drops it, and other sites still have it; write it without NX, or retry after the rollout",
			key.key)
	}
	err = p.requireState(key, dependsOnValue)
	return err == nil, err
}

// mayNameCollection reports whether name, the key of command, has a type after the commands that were planned so far.
func (p *writePlan) mayNameCollection(command *writeCommand, name []byte) bool {
	isDeclared := len(command.prefix) == 0 && len(p.declaredTypes) > 0 &&
		p.declaredTypes[string(appendCollectionPrefix(nil, name))] != ""
	return command.mayNameCollection || isDeclared
}

func (p *writePlan) recordChange(key *plannedKey) {
	if !key.isInStep {
		p.stepKeys = append(p.stepKeys, key)
	}
	key.isKnown, key.isChanged, key.isInStep = true, true, true
	if key.exists {
		p.putKeys.Insert(string(key.key))
	} else {
		p.putKeys.Delete(string(key.key))
		key.isDeletedInStep = true
	}
}

// decideExpiry reports whether command, an EXPIRE or PERSIST, changes key.
func (p *writePlan) decideExpiry(command *writeCommand, key *plannedKey) (isApplied bool, err error) {
	rules, needed := command.rules, dependsOnExpiry
	if command.effect == effectPersist {
		rules.ifExpiring = true
	} else if rules == (expiryRules{}) {
		needed = dependsOnValue // So clients that renew one block do not conflict.
	}
	if err := p.requireState(key, needed); err != nil {
		return false, err
	}
	if !key.exists && command.effect == effectExpire {
		return false, p.refuseCollection(key)
	}
	isPermanent := key.ttl == 0
	if rules.ifLater && !isPermanent && !key.isChanged {
		// The put would replace a temporary value that the entry hides, so the key must outlast that too.
		hiddenTTL, err := p.read.MeasureHiddenLifetime(key.key)
		if err != nil {
			return false, err
		}
		key.hiddenTTL = hiddenTTL
	}
	isRefused := rules.ifPermanent && !isPermanent || rules.ifExpiring && isPermanent ||
		rules.ifLater && (isPermanent || command.ttl <= max(max(key.ttl, key.hiddenTTL)-key.maxTTLError, 0)) ||
		rules.ifEarlier && !isPermanent && command.ttl >= key.ttl
	return key.exists && !isRefused, nil
}

// refuseCollection fails if key does not exist and names a set or hash. With the reply 0, the
// client would not notice that the members stay.
func (p *writePlan) refuseCollection(key *plannedKey) (err error) {
	exists := key.exists
	if !key.isKnown {
		_, _, exists, err = p.read.Get(key.key)
	}
	if exists || err != nil {
		return err
	}
	if hasMembers, err := p.requireMembers(key.key); !hasMembers {
		return err
	}
	return newCollectionError(key.key)
}

// requireMembers reports whether the set or hash name has members after the commands that were
// planned so far, and adds the conditions for that. The local state may differ from the leader's.
func (p *writePlan) requireMembers(name []byte) (hasMembers bool, err error) {
	members := kv.PrefixRange(appendCollectionPrefix(nil, name))
	p.putKeys.Ascend(string(members.Start), func(key string) bool {
		hasMembers = members.Contains([]byte(key))
		return false
	})
	if hasMembers {
		return true, nil
	}
	var deletedCount uint64
	if !p.isAssumed {
		scanErr := p.read.ScanRecords(members, func(record *chunk.Record) bool {
			member := p.getKey(nil, bytes.Clone(record.Key))
			if hasMembers = !member.isChanged; hasMembers {
				err = p.requireState(member, dependsOnExistence)
			} else {
				p.request.Conditions = append(p.request.Conditions, requireExistence(member.key))
				deletedCount++
			}
			return !hasMembers && len(p.request.Conditions) <= txn.MaxConditions
		})
		err = cmp.Or(scanErr, err)
	}
	if hasMembers || err != nil {
		return err == nil, err
	}
	condition := txn.Condition{Keys: members, Target: txn.KeyCount, Comparison: txn.Equal, Number: deletedCount}
	if deletedCount == 0 {
		condition.Target = txn.ModIndex // Every stored key has one above 0, so the leader stops at the first.
	}
	p.request.Conditions = append(p.request.Conditions, condition)
	return false, nil
}

func requireExistence(key []byte) txn.Condition {
	condition := txn.RequireModIndex(kv.User, key, 0)
	condition.Comparison = txn.NotEqual
	return condition
}

// requireState reads key if necessary, and adds the condition that the property needed is unchanged.
func (p *writePlan) requireState(key *plannedKey, needed dependency) error {
	if key.isChanged {
		return nil
	}
	if !key.isKnown {
		item, found, err := p.read.GetRecord(key.key)
		if err != nil {
			return err
		}
		key.isKnown, key.exists, key.storedValue, key.modIndex = true, found, item.Value, item.ModIndex
		if item.ExpiresAt != 0 {
			key.ttl = max(p.read.MeasureLifetime(&item), time.Nanosecond)
			if key.maxTTLError = math.MaxInt64; p.freshness.IsStalenessKnown {
				key.maxTTLError = p.freshness.Staleness + maxBlockInterval
			}
		}
	}
	if !key.exists {
		needed = dependsOnExistence
	}
	if key.checked >= needed {
		return nil
	}
	if needed >= dependsOnValue && key.checked < dependsOnValue {
		if err := p.reserveMemory(2 * key.storedValue.Size); err != nil { // For the condition and for the put.
			return err
		}
		key.value = key.storedValue.AppendTo(nil)
	}
	key.checked = needed
	condition := txn.RequireModIndex(kv.User, key.key, 0)
	switch {
	case needed == dependsOnExpiry && p.read.IsIndexLost(key.modIndex): // No condition may name that index.
		p.request.Conditions = append(p.request.Conditions,
			service.RequireUnchanged(kv.User, condition.Keys, p.freshness.Index, 1)...)
		return nil
	case needed == dependsOnExpiry:
		condition.Number = key.modIndex
	case needed == dependsOnValue:
		condition.Target, condition.Value = txn.Value, key.value
	case key.exists:
		condition = requireExistence(key.key)
	}
	p.request.Conditions = append(p.request.Conditions, condition)
	return nil
}

// resolveCounts completes counts. hasExisted reports on the state just before the commit.
func (p *writePlan) resolveCounts(hasExisted func(key []byte) (bool, error)) error {
	for _, deferred := range p.deferredCounts {
		existed, err := hasExisted(deferred.key)
		if err != nil {
			return err
		}
		if existed == (p.commands[deferred.commandIndex].effect == effectDelete) {
			p.counts[deferred.commandIndex]++
		}
	}
	return nil
}

func (p *writePlan) writeReplies(s *session) {
	reply := &s.reply
	for i, count := range p.counts {
		switch kind := p.commands[i].reply; {
		case p.commandErrors[i] != nil:
			s.finishReply(len(reply.data), p.commandErrors[i])
			// The error has used the space that was reserved for the later replies, which must not fail.
			reply.data = slices.Grow(reply.data, (len(p.counts)-i)*maxHeaderSize)
		case kind == replyCount:
			reply.writeInteger(count)
		case kind == replyOKOrNull && count == 0:
			reply.writeNull()
		default:
			reply.writeOK()
		}
	}
}
