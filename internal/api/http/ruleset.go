package http

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func serveRuleSet(x *exchange) error {
	options, prefix := x.query.getReadOptions(), x.query.getPrefix()
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	read.MeterMemory(x.reserveResponse)
	return x.sendResult(read.DescribeRuleSet(prefix))
}

// serveRollbackPreview streams an apitypes.RollbackPreview.
func serveRollbackPreview(x *exchange) error {
	options, listsChanges := x.query.getReadOptions(), x.query.getBool("changes")
	rollback := &txn.Publication{
		Prefix: x.query.getPrefix(), Prune: x.query.getBool("prune"), Intent: &txn.Intent{Target: x.query.Get("to")},
	}
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	read.MeterMemory(x.reserveResponse)
	output, separator := &stream{exchange: x, checkIntact: read.Err, reportProgress: read.ExtendScans}, ""
	defer output.borrowBuffer(&streamBuffers)()
	x.setContentType(typeJSON)
	output.buffer = append(appendIndexMember(output.buffer, read.Index), `,"changes":[`...)
	appendChange := func(stored, next *kv.Item) bool {
		if listsChanges {
			output.buffer = streamChange(append(output.buffer, separator...), stored, next, output.spill)
			separator = ","
		}
		return output.err == nil
	}
	preview, err := x.service.PreviewRollback(x.request.Context(), &read, rollback, appendChange)
	if err = cmp.Or(err, output.err); err != nil && output.isStarted {
		panic(http.ErrAbortHandler) // The status is sent, so only a broken response can report the failure.
	} else if err != nil {
		return err
	}
	return output.writeLast(
		slices.Concat(output.buffer, []byte(`],"rollback":`), apitypes.Marshal(preview), []byte("}\n")))
}

// streamChange appends the JSON of an apitypes.KeyChange.
func streamChange(buffer []byte, stored, next *kv.Item, spill apitypes.SpillFunc) []byte {
	buffer, separator := append(buffer, '{'), ""
	if stored != nil {
		buffer, separator = apitypes.StreamItem(append(buffer, `"old":`...), stored.Key, stored.Value, stored.ModIndex,
			apitypes.ConvertExpiry(stored.ExpiresAt), spill), ","
	}
	if next != nil {
		buffer = apitypes.StreamItem(append(append(buffer, separator...), `"new":`...), next.Key, next.Value, 0,
			apitypes.ConvertExpiry(next.ExpiresAt), spill)
	}
	return spill(append(buffer, '}'))
}

// addPublication makes request the publication that decoded describes.
func (x *exchange) addPublication(request *txn.Request, decoded *apitypes.Publication) error {
	if (decoded.Prefix == "") == (len(decoded.PrefixBase64) == 0) {
		return errcode.New(errcode.InvalidRequest, `rule_set needs one nonempty "prefix" or "prefix_base64"`)
	}
	for _, index := range []uint64{
		decoded.RestoredIndex, decoded.NotPublishedSince, decoded.UnchangedSince, decoded.OmittedIndex,
		txn.ParseTargetIndex(decoded.RollbackTo),
	} {
		if err := x.service.CheckIndex(index); err != nil {
			return err
		}
		request.BaseIndex = max(request.BaseIndex, index)
	}
	prefix := slices.Concat(decoded.PrefixBase64, []byte(decoded.Prefix))
	request.Publication = &txn.Publication{
		Prefix: prefix, IsComplete: decoded.Complete || decoded.RollbackTo != "", Prune: decoded.Prune,
		Tag: decoded.Tag, RestoredIndex: decoded.RestoredIndex, NotPublishedSince: decoded.NotPublishedSince,
		UnchangedSince: decoded.UnchangedSince, PermanentKeyCount: decoded.PermanentKeyCount,
	}
	if decoded.Rollout != nil && !decoded.Complete {
		return errcode.New(errcode.InvalidRequest, `"rollout" needs "complete"`)
	}
	impliesIntent := decoded.RollbackTo != "" || decoded.Rollout != nil || decoded.OmittedIndex|decoded.OmittedHash != 0
	if decoded.Confirmed != nil || impliesIntent {
		request.Publication.Intent = &txn.Intent{
			Target: decoded.RollbackTo, OmittedIndex: decoded.OmittedIndex, OmittedHash: decoded.OmittedHash,
			Confirmed: *cmp.Or(decoded.Confirmed, &txn.Confirmation{}),
		}
	}
	var deletion []kv.Op
	if request.Publication.IsComplete {
		deletion = []kv.Op{kv.DeletePrefix(kv.User, prefix)}
	}
	request.Ops = kv.ExtendOps(kv.PrependOps(deletion, request.Ops), []kv.Op{versions.BuildMarkOp(prefix)})
	return nil
}
