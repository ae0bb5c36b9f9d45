package manifest

// Marshal returns the encoded draft, as MarshalDraft made it.
func (d *Draft) Marshal() []byte {
	segmentPieceCounts := make([]int, d.GetSegmentCount())
	for index := range segmentPieceCounts {
		start, end := d.GetSegmentRange(index)
		segmentPieceCounts[index] = end - start
	}
	return MarshalDraft(d.Layout, segmentPieceCounts, d.publicKey)
}
