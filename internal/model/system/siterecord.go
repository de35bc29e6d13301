package system

import "encoding/json"

// siteRecord is the stored form of a Site.
//
// The previous release takes the label "region" from the member of that name. An index and a site must name one state
// at nodes of both releases, so that member is the region of the site, and the entry's own is stored beside it. A node
// that ignores OwnRegion only misjudges the distance to that replica.
type siteRecord struct {
	Site
	// OwnRegion is Site.Region, if that differs from the region of the site.
	OwnRegion *string `json:"own_region,omitempty"`
}

func (s Site) buildRecord() siteRecord {
	record := siteRecord{Site: s}
	if s.SiteRegion != nil {
		record.Region, record.SiteRegion, record.OwnRegion = *s.SiteRegion, nil, &s.Region
	}
	return record
}

func (s *Site) decodeRecord(value []byte) error {
	var record siteRecord
	err := json.Unmarshal(value, &record)
	if *s = record.Site; record.OwnRegion != nil {
		s.Region, s.SiteRegion = *record.OwnRegion, new(record.Region)
	}
	return err
}
