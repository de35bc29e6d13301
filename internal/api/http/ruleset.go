package http

import (
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func serveRuleSet(x *exchange) error {
	options, prefix := x.query.getReadOptions(), x.query.getPrefix()
	removedSince := x.query.getUint("removed_since")
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	return x.sendResult(read.DescribeRuleSet(prefix, removedSince, []byte(x.query.Get("removed_start"))))
}

// addPublication makes request the publication that decoded describes.
func (x *exchange) addPublication(request *txn.Request, decoded *apitypes.Publication) error {
	if (decoded.Prefix == "") == (len(decoded.PrefixBase64) == 0) {
		return errcode.New(errcode.InvalidRequest, `rule_set needs one nonempty "prefix" or "prefix_base64"`)
	}
	for _, index := range []uint64{decoded.RestoredIndex, decoded.NotPublishedSince, decoded.UnchangedSince} {
		if err := x.service.CheckIndex(index); err != nil {
			return err
		}
		request.BaseIndex = max(request.BaseIndex, index)
	}
	prefix := slices.Concat(decoded.PrefixBase64, []byte(decoded.Prefix))
	request.Publication = &txn.Publication{
		Prefix: prefix, IsComplete: decoded.Complete, Prune: decoded.Prune, Tag: decoded.Tag,
		RestoredIndex: decoded.RestoredIndex, NotPublishedSince: decoded.NotPublishedSince,
		UnchangedSince: decoded.UnchangedSince, PermanentKeyCount: decoded.PermanentKeyCount,
		OtherWriterOpCount: decoded.OtherWriterOpCount,
	}
	request.Ops = append(request.Ops, versions.BuildMarkOp(prefix))
	if decoded.Complete {
		request.Ops = slices.Insert(request.Ops, 0, kv.DeletePrefix(kv.User, prefix))
	}
	return nil
}
