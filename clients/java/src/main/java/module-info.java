/** A client of the HST edge protocol. */
module hst.edge {
  exports hst.edge;
}
