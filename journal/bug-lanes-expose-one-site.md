# Row flags and index lanes exposed one site

**Found by** a model that read the code, and confirmed by a model that recorded the unmasked sums of real peers.

**How it showed.** After a revert, the row flags of two sums differed in exactly the two embedding rows of an absent site, although the other sites had changed every row. An owner also read an index tensor that one site of three had changed, or the sum of two different ones, although neither is merged.

**Cause.** A row flag depended only on the update, so it cancelled at any weight. Index codes covered only the first lane of a run, and a minority sent its values without them.

**Fix.** The flags also depend on a secret of the site and the round. Index codes cover every lane, and a site outside `index_sites` sends 0. No merged model changes.

**What remains.** Booleans and counts are merged by a vote for each element, so the sum shows an element that one site changed, though not which site. A site cannot know before its upload whether a majority changes that element. See bug-one-sites-booleans-are-readable.md.

**Cost.** In a round in which all of 40 sites change the index tensors, each computes for 0.2 s per 100,000 int64 elements.

**Tests.** `tests/peer/test_unmasked_lanes.py`.
