package txn

import (
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// MinLeaseTTL is that of etcd with its default timeouts.
	MinLeaseTTL = 2 * time.Second
	// MaxLeaseTTL is that of etcd. Its sum with an elapsed time can overflow.
	MaxLeaseTTL = 9_000_000_000 * time.Second
	// MaxLeaseKeyCount bounds the keys of one lease, and the puts with a lease in one branch of a request.
	MaxLeaseKeyCount = 10_000
	// MaxLeaseQueryCount bounds the queries of one call, and so the time that it takes of the leader's loop.
	MaxLeaseQueryCount = 2048
)

// LeaseChange grants a lease for TTL, or revokes it if TTL is 0. A grant has a false
// condition if ID exists. A revocation fails with NotFound if it does not, as does a put with that ID.
type LeaseChange struct {
	ID  int64
	TTL time.Duration
}

// IsRevocation reports whether c, which may be nil, ends a lease.
func (c *LeaseChange) IsRevocation() bool { return c != nil && c.TTL == 0 }

var leaseExtension = extension{
	tag: 80, isSet: func(r *Request) bool { return r.Lease != nil },
	appendTo: func(buffer []byte, r *Request) []byte {
		return wire.AppendUvarints(buffer, uint64(r.Lease.ID), uint64(r.Lease.TTL))
	},
	readInto: func(reader *wire.Reader, r *Request) {
		r.Lease = &LeaseChange{ID: int64(reader.Uvarint()), TTL: time.Duration(reader.Uvarint())}
	},
}

// ListLeaseIDs returns the LeaseID of each put of r that has one.
func (r *Request) ListLeaseIDs() (ids []int64) {
	for _, ops := range [...][]kv.Op{r.Ops, r.ElseOps} {
		for i := range ops {
			if ops[i].LeaseID != 0 {
				ids = append(ids, ops[i].LeaseID)
			}
		}
	}
	return ids
}

func (r *Request) validateLeases() error {
	isPlainWrite := r.Publication == nil && r.Overlay == nil && !r.KeepsPermanentKeys
	if change := r.Lease; change != nil {
		hasValidTTL := change.IsRevocation() || change.TTL >= MinLeaseTTL && change.TTL <= MaxLeaseTTL && change.ID != 0
		if !hasValidTTL || !isPlainWrite || len(r.Ops)+len(r.ElseOps)+len(r.Conditions) > 0 {
			return errcode.New(errcode.InvalidRequest,
				"lease %d with ttl %v is out of range, or beside other changes", change.ID, change.TTL)
		}
	}
	for _, ops := range [...][]kv.Op{r.Ops, r.ElseOps} {
		leasedCount := 0
		for i := range ops {
			op := &ops[i]
			if op.LeaseID == 0 {
				continue
			}
			isPermanentPut := op.Kind == kv.Put && op.TTL == 0 && op.ExpiresAt == 0
			if !isPermanentPut || op.Space != kv.User || !isPlainWrite {
				return errcode.New(errcode.InvalidRequest,
					"key %q has a lease, expected a plain put without a ttl", op.Key)
			}
			leasedCount++
		}
		if leasedCount > MaxLeaseKeyCount {
			return errcode.New(errcode.TooLarge, "count of puts with a lease is %d, over the limit of %d", leasedCount,
				MaxLeaseKeyCount)
		}
	}
	return nil
}

// LeaseQueryKind selects what a LeaseQuery does.
type LeaseQueryKind uint8

// The kinds. None of them is logged, and each is safe to repeat.
const (
	// RenewLease restarts the TTL of the lease.
	RenewLease LeaseQueryKind = iota
	DescribeLease
	// DescribeLeaseKeys is DescribeLease that also sets LeaseAnswer.Keys.
	DescribeLeaseKeys
	// ListLeases ignores LeaseQuery.ID, and sets only LeaseAnswer.IDs.
	ListLeases
)

// LeaseQuery is a client's request for what only the leader knows: when a lease ends.
type LeaseQuery struct {
	Kind LeaseQueryKind
	ID   int64
	// Token is the client's secret. The leader authorizes it.
	Token string
}

// LeaseAnswer is the result of one LeaseQuery.
type LeaseAnswer struct {
	// Err is a refusal of the token.
	Err error
	// TTL is that of the grant, or 0 if the lease does not exist. Remaining is at most TTL.
	TTL, Remaining time.Duration
	Keys           [][]byte
	// IDs holds the leases that the token may renew.
	IDs []int64
}

// AppendLeaseQueries appends the encoding of queries.
func AppendLeaseQueries(buffer []byte, queries []LeaseQuery) []byte {
	return wire.AppendList(buffer, queries, func(buffer []byte, query *LeaseQuery) []byte {
		return wire.AppendBytes(wire.AppendUvarints(append(buffer, byte(query.Kind)), uint64(query.ID)), query.Token)
	})
}

// ReadLeaseQueries reads what AppendLeaseQueries wrote. Only renewals may share a call, since the others read much.
func ReadLeaseQueries(reader *wire.Reader) []LeaseQuery {
	const minQuerySize = 3
	maxKind := RenewLease
	queries := wire.ReadList(reader, minQuerySize, func(reader *wire.Reader) LeaseQuery {
		kind := LeaseQueryKind(reader.Enum(byte(ListLeases)))
		maxKind = max(maxKind, kind)
		return LeaseQuery{Kind: kind, ID: int64(reader.Uvarint()), Token: reader.Text()}
	})
	if len(queries) > MaxLeaseQueryCount || len(queries) > 1 && maxKind != RenewLease {
		reader.Failf("%d lease queries, expected one query or at most %d renewals", len(queries), MaxLeaseQueryCount)
	}
	return queries
}

// AppendLeaseAnswers appends the encoding of answers.
func AppendLeaseAnswers(buffer []byte, answers []LeaseAnswer) []byte {
	return wire.AppendList(buffer, answers, func(buffer []byte, answer *LeaseAnswer) []byte {
		if buffer = wire.AppendBool(buffer, answer.Err != nil); answer.Err != nil {
			refusal := errcode.From(answer.Err)
			return wire.AppendBytes(wire.AppendBytes(buffer, string(refusal.Code)), refusal.Message)
		}
		buffer = wire.AppendUvarints(buffer, uint64(answer.TTL), uint64(answer.Remaining))
		buffer = wire.AppendList(buffer, answer.Keys, func(buffer []byte, key *[]byte) []byte {
			return wire.AppendBytes(buffer, *key)
		})
		return wire.AppendList(buffer, answer.IDs, func(buffer []byte, id *int64) []byte {
			return wire.AppendUvarints(buffer, uint64(*id))
		})
	})
}

// ReadLeaseAnswers reads what AppendLeaseAnswers wrote. The keys alias the reader's input.
func ReadLeaseAnswers(reader *wire.Reader) []LeaseAnswer {
	const minAnswerSize = 3
	return wire.ReadList(reader, minAnswerSize, func(reader *wire.Reader) LeaseAnswer {
		if reader.Bool() {
			return LeaseAnswer{Err: &errcode.Error{Code: errcode.Code(reader.Text()), Message: reader.Text()}}
		}
		return LeaseAnswer{
			TTL: time.Duration(reader.Uvarint()), Remaining: time.Duration(reader.Uvarint()),
			Keys: wire.ReadList(reader, 1, (*wire.Reader).Bytes),
			IDs:  wire.ReadList(reader, 1, func(reader *wire.Reader) int64 { return int64(reader.Uvarint()) }),
		}
	})
}
